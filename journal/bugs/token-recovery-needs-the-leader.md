# `token recover` failed if a replacement guard led the control group

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `restore --replace`, the command timed out with "no control leader answered", and all keys stayed suspended.
- **Cause.** Only the control leader served the call, and the cluster file lacked its address.
- **Fix.** A follower forwards the call once, with the name from the caller's certificate. The leader requires both that name and the follower's to be current members.
- **Cost.** One more stream label in node protocol 6.
- **Test.** `TestTokenRecoveryNeedsOnlyOneGuardAddress`, which also sends the replaced guard's key to each guard.
