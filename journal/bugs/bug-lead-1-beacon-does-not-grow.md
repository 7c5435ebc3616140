# The beacon did not grow with the network

Found by reading the rules that a change of membership must keep.

**Symptom.** Computed, not run: a production network founded with 64 validators in two committees passed the genesis check. At 85 validators, the bound on
attackers holding a threshold of its beacon key was 3.3e-5, against the limit of 1e-9. They could then have predicted its seeds.

**Cause.** `beacon_size` was fixed at the genesis, where it was safe only because a fifth of all validators was below the threshold.

**Fix.** `beacon_size` is a minimum. On a production network, each key generation takes the size that a genesis would have for the present seats.

**Test.** `TestS14BeaconKeepsItsRiskBoundWhileANetworkGrows`.
