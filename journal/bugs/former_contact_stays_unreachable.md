# A former contact in another region counted as unreachable for good

- **Found by** the simulator, as seed 20006941 at `d0034f9` (`still_repairing`).
- **Symptom:** after two lost disks, two replicas repeated a fetch forever, at a parent that neither answered nor fetched.
- **Wrong guess:** that each repetition renewed the parent's gap. A print of the gap showed that its advertisement was 18 s old. A deadline for
  deferred fetches would have left the parent repairing.
- **Cause:** the gap's only supplier had been the parent's contact before a change of the members. The failure detector forgot only the peers that were still
  candidates for a contact. Any other one stayed known, was never probed again, and so counted as unreachable. No fetch went there, and only
  an empty reply removes a supplier. No lost disk is needed for the wrong verdict.
- **Fix:** the detector forgets every peer of another region that it no longer probes, once its lease has ended.
- **Tests:** `former_contact_in_another_region_does_not_count_as_unreachable` in the simulator.
