# Groups of one or two voters do not tolerate a lost disk

- **Found by** a comparison (by a model) of the documented limits with the promises.
- **Symptom.** A sole voter's data is gone with its disk. A group of two elects no leader after one disk is lost. Its entries survive, and it resumes once both guards start with `--restored`.
- **Cause.** One voter has one copy. Of two, the emptied one may not vote, and the other is no majority.
- **Fix.** None. Letting the emptied voter vote for the other is unsafe just after a removal from three voters: the removed one may have helped to commit entries that the survivor lacks.
- **Test.** `TestGroupOfTwoRecoversFromALostDiskByItself`, which is expected to fail. `TestGroupOfTwoKeepsItsEntriesAfterALostDisk` passes.
- **Cost.** None.
- **Later.** `init` refuses such groups by default, and the test requires that no leader is elected: ../copies-and-watermarks.md.
