# N2: a restored root quorum forks

- **Found by** independent testers (models) of disks and operator tools: `restored-root-forks.py`, `restore-stale-peer-fork.sh`
  and `wiped-quorum-same-epoch-fork.sh`.
- **Symptom.** A settled payment was reversed, and the proofs of both chains verified.
- **Cause.** An empty disk was distrusted only in epoch 0. Later, members without vote logs signed each other's start-up poll,
  and nullified views that they had finalized before.

## Fix

`root/continuity` states that the vote log is complete. Its absence means a loss, so no restart forgets one (`voteloss.go`).
A validator with a loss signs no poll, and no vote up to its horizon. The loss ends in one of two ways.

1. **The chain passes the horizon.** The poll's quorum has only members with complete logs, and faulty ones. It shares over a
   third of the seats with the signers of any certificate. With a faulty fifth, or anything under a third, one shared member is
   honest and remembers. So the horizon covers every lost vote, however many validators were wiped.
2. **Every validator confirms the head** (`headpoll.go`), in two rounds with new nonces. Let block B of view v be final, and let
   one honest registered validator hold B or its notarization. It reports at least v, so no member ends its loss before it holds
   a notarization of v or later, and afterwards it nullifies only later views. Honest signers of B with complete logs never
   nullify v. That leaves the non-signers, under a third, and the faulty fifth: 53%, which is no quorum. So v has no nullification,
   and every later block extends B. If B closed an epoch, the report names the next one.
   A report arrives directly, or signed and through a relay (`bug-operator-4-running-validators-cannot-answer.md`).

A cheating fifth can report an old head, which hides nothing that an honest validator holds. It can stay silent or claim a later
block, which prolongs a halt that the loss caused. The wait names those validators, and `validator resume` excludes them at one height.
A smaller sample would not do: if the signers are wiped, any one validator may be the only holder.

Shards need no rule of their own. A shard block is final only in a root block, and a validator signs no shard block until a root
block from after its start is final. A shard whose last block has no copy stops.

## Cost

If under two thirds of the root have their votes and take part, one absent validator halts the network until operators act.
A copied data directory counts as a loss. Root members write the marker once a second.

## Tests

`TestS6RestoredQuorumDoesNotContinueAnOutdatedPeer`, `TestS6ResumePermitAppliesOnlyToItsHeightAndValidators`,
`TestS6PowerLossIsNoLossOfVotes`, and the simulator's `TestS6WipedAndRolledBackQuorumsStartNoSecondChain`.

The first version of this fix weakened two tests, and both are as strict as before again.

- `TestS6OneMemberCannotResumeTheFirstEpochWithRestoredKeys` requires a halt in epoch 0 although every founder runs. It had been given
  an absent validator. A validator without its marker now needs `validator resume` in that epoch, and the test has its case back. The
  other case is `TestS6OutdatedMemberCannotResumeTheFirstEpochWithRestoredKeys`.
- The simulator counted a wiped validator as faulty until its loss had ended, and so injected fewer overlapping wipes. That rule is undone.

## Runs on real processes

`random-restores.py` wipes or restores 1 to 5 of 6 validators under light load. Survivors are slow, paused, outdated or absent, and
one keeps current data. In 272 rounds there was no second chain. In one, a wiped validator did not finish a shard download within 60 s
while the other five ran; the cause is unknown. In the other 271, all became ready and a payment settled.

The three scripts passed 3 of 3 runs. The controls of the two shell scripts never start one validator, so they now need
`validator resume`: to the restored members they look exactly like the runs that forked.
