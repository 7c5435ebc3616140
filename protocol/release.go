package protocol

import "fmt"

// Revision is the code of one protocol version.
type Revision struct {
	Version Version
	// DerivePrices, if set, changes the prices of rules, which are those of the previous version.
	DerivePrices func(rules *RuleSet)
	// CheckTransfer, if set, returns why a transfer that passes Transfer.Validate is invalid in this version.
	CheckTransfer func(*Transfer) error
}

// listRevisions returns the versions that this source tree runs, oldest first. A release that changes a rule or a price
// appends one, and keeps the previous one, which it runs until the network activates the new one.
func listRevisions() []Revision {
	return []Revision{{Version: FirstProtocolVersion}, {Version: Version5}}
}

// Release is the protocol versions that an executable runs. The zero value has those of this source tree.
type Release struct {
	// Further follows them, for the rehearsal of an upgrade.
	Further []Revision
}

func (r Release) listRevisions() []Revision { return append(listRevisions(), r.Further...) }

// GetLatestVersion returns the highest version of r.
func (r Release) GetLatestVersion() Version {
	revisions := r.listRevisions()
	return revisions[len(revisions)-1].Version
}

// FindRevision returns the code of version, or an UnsupportedVersionError.
func (r Release) FindRevision(version Version) (Revision, error) {
	for _, revision := range r.listRevisions() {
		if revision.Version == version {
			return revision, nil
		}
	}
	return Revision{}, &UnsupportedVersionError{Required: version, Latest: r.GetLatestVersion()}
}

// CheckLatest returns an UnsupportedVersionError if version is newer than each one of r.
func (r Release) CheckLatest(version Version) error {
	if latest := r.GetLatestVersion(); version > latest {
		return &UnsupportedVersionError{Required: version, Latest: latest}
	}
	return nil
}

// GetSignal returns the rule set that r would activate after current, or else current.
func (r Release) GetSignal(current RuleSet) RuleSet {
	next, err := r.FindRevision(current.Version + 1)
	if err != nil {
		return current
	}
	if current.Version = next.Version; next.DerivePrices != nil {
		next.DerivePrices(&current)
	}
	return current
}

// UnsupportedVersionError reports rules that the executable lacks.
type UnsupportedVersionError struct{ Required, Latest Version }

func (e *UnsupportedVersionError) Error() string {
	return fmt.Sprintf("the network needs protocol version %d, and the latest one of this executable is %d; install a release of salvora that runs version %d, and restart",
		e.Required, e.Latest, e.Required)
}
