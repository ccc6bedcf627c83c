# After a restore, a writer got `WRONGREGION` in its own region

- **Found** by an independent tester (a model).
- **Symptom:** the replay of an increment whose writer was issued after the backup got `WRONGREGION` forever.
- **Cause:** the writer's ID has the index of its issuer in the old cluster, which the new topology gave to another region.
- **Fix:** a restored cluster forwards the increment of an unknown writer to the region of that index, which replies `EXPIRED`.
- **Test:** the script of this name.
