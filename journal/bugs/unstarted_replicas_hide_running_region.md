# Added replicas that had not started hid their running region

- **Found** by an independent tester (a model).
- **Symptom:** after `replica add` of six members, replicas of another region reported that region as unreachable, and refused the keyspaces whose home it is.
- **Cause:** each replica probes four contacts in another region, and each hub four relays. They were selected by rank alone.
- **Fix:** while none of the four answers, reachable members replace them. To find those, the replica probes the two oldest other members, and two more in turn.
- **Cost:** up to four more probe targets for each dark region of over four members.
- **Test:** the script of this name.
