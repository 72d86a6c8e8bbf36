# The black-box tests took ports that `dev` had assigned

- **Found by:** a whole run of CI, in which `TestShardEntersAnEpochThroughARelay` could not start a guard on port 15499.
- **Cause (inferred):** `test/blackbox` took ports from 12,000 to 16,000 without reserving their block, and ran beside that test at that time. `dev` assigns ports up to 16,383 before its nodes bind them.
- **Fix:** The black-box tests' ports start at 16,384. It is a fault of the tests, and has no test of its own.
