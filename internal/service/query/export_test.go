package query

// CountEntries returns the size of all tables that hold requests.
func (s *Service) CountEntries() int {
	return len(s.router.calls) + len(s.router.byID) + len(s.router.deferred) + len(s.server.tasks) + len(s.server.leases.leases)
}
