package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func formatRules(rules *salvorav1.RuleSet) string {
	return receipt.SanitizeReason(fmt.Sprintf("version %d (fee %s, account price %s, bond %s)", rules.GetVersion(), rules.GetFee(), rules.GetAccountPrice(), rules.GetBond()))
}

func writeUpgradeStatus(writer io.Writer, upgrade *salvorav1.UpgradeStatus) {
	fmt.Fprintf(writer, "Rules: %s; this node runs up to version %d\n", formatRules(upgrade.GetRules()), upgrade.GetLatestVersion())
	if rules := upgrade.GetSignaledRules(); rules != nil {
		fmt.Fprintf(writer, "Upgrade: %d seats signal %s, and %d are needed\n", upgrade.GetSignalCount(), formatRules(rules), upgrade.GetRequiredSignalCount())
	}
	if rules := upgrade.GetScheduledRules(); rules != nil {
		fmt.Fprintf(writer, "Version %d activates at the first end of an epoch after %s\n",
			rules.GetVersion(), protocol.Timestamp(upgrade.GetActivationTimeMs()).Time().Format(time.RFC3339))
	}
	if wait := upgrade.GetActivationWait(); wait != "" {
		fmt.Fprintf(writer, "The activation waits while %s\n", receipt.SanitizeReason(wait))
	}
	if count := upgrade.GetOutdatedCount(); count > 0 {
		fmt.Fprintf(writer, "%d seats have not reported the current version\n", count)
	}
}

func writeSeatStatus(writer io.Writer, seats *salvorav1.SeatStatus) {
	fmt.Fprintf(writer, "Seats: %d in %d committees, and %d validators wait for one\n", seats.GetSeatCount(), seats.GetCommitteeCount(), seats.GetWaitingCount())
	if size := seats.GetCommitteeSize(); size > 0 {
		fmt.Fprintf(writer, "Each %d seats form a committee, up to %d\n", size, seats.GetMaxCommitteeCount())
	}
	if change := seats.GetCommitteeChange(); change != "" {
		fmt.Fprintf(writer, "Change in progress: %s\n", receipt.SanitizeReason(change))
	}
	if interval := seats.GetAdmissionIntervalMs(); interval > 0 {
		const millisPerDay = float64(24 * time.Hour / time.Millisecond)
		fmt.Fprintf(writer, "Admissions: one every %v, so one party needs %.1f days for a third of the seats, or %.1f if it has a fifth\n",
			time.Duration(interval)*time.Millisecond, float64(seats.GetTakeoverTimeMs())/millisPerDay, float64(seats.GetTakeoverTimeFromFifthMs())/millisPerDay)
	}
}
