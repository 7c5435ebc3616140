package connlimit

import (
	"net"
	"slices"
	"sync"
)

// Table bounds a set of connections. When it is full, it evicts the oldest connection of the clients that hold
// the most, so no number of held connections locks out another client. It is safe for concurrent use.
type Table struct {
	// keepsOlderConnections evicts the new connection instead if its client alone holds the most.
	keepsOlderConnections bool

	mutex   sync.Mutex
	entries []entry // Oldest first.
	clients map[string]*client
}

type entry struct {
	conn   net.Conn
	client *client
}

type client struct {
	name            string
	connectionCount int
}

// Add inserts conn. If the table then exceeds limit, it removes and returns one connection, which may be conn.
func (t *Table) Add(conn net.Conn, limit int) (evicted net.Conn) {
	name := IdentifyClient(conn.RemoteAddr().String())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.clients == nil {
		t.clients = make(map[string]*client)
	}
	if t.clients[name] == nil {
		t.clients[name] = &client{name: name}
	}
	owner := t.clients[name]
	owner.connectionCount++
	if t.entries = append(t.entries, entry{conn, owner}); len(t.entries) <= limit {
		return nil
	}
	selected := entry{client: new(client)}
	for _, candidate := range t.entries {
		isProtected := t.keepsOlderConnections && candidate.client == owner && candidate.conn != conn
		if !isProtected && candidate.client.connectionCount > selected.client.connectionCount {
			selected = candidate
		}
	}
	t.removeLocked(selected.conn)
	return selected.conn
}

// Remove does nothing if conn is not in the table.
func (t *Table) Remove(conn net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(conn)
}

func (t *Table) removeLocked(conn net.Conn) {
	index := slices.IndexFunc(t.entries, func(e entry) bool { return e.conn == conn })
	if index < 0 {
		return
	}
	owner := t.entries[index].client
	if owner.connectionCount--; owner.connectionCount == 0 {
		delete(t.clients, owner.name)
	}
	t.entries = slices.Delete(t.entries, index, index+1)
}
