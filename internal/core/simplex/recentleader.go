package simplex

import "github.com/salvora/salvora/protocol"

// FindRecentLeader returns the leader of a view of the current epoch, if its run is the previous one, the
// current one or one of the next lookaheadRuns.
func (e *Engine) FindRecentLeader(view protocol.View) (leader protocol.ValidatorID, isFound bool) {
	if e.instance == nil || view == 0 {
		return 0, false
	}
	run, current := getRun(view), getRun(e.instance.certificates.getHighestView()+1)
	return e.instance.getLeader(view), run+1 >= current && run <= current+lookaheadRuns
}
