# The shipped files and the manual disagreed on ports and directories

- **Found by:** an independent tester (a model) who deployed the product as a provider would.
- **Symptom:**
  - The restore, run as written on a systemd cluster, exited with 0 and left every guard on an empty directory. Its next step named credentials that the installation had moved.
  - The HAProxy file checked port 9100, and the systemd gateway listens on 9101, so all traffic used the unchecked backend.
  - The systemd worker had no `drain-timeout`, which a rolling upgrade needs, and the unit no time for one.
  - Administrators with only `cluster.json` could run no command. Three commands in the runbooks and the manual failed once the shipped timer had pruned.
- **Cause:** Each file was tested alone.
- **Fix:** The manual uses the systemd directories. Gateways have their operations port at 9101 in all three deployments. The worker drains for 5 minutes, as on Kubernetes.
- **Cost:** A Kubernetes scrape that names the gateway's port by number must follow.
- **Test:** Those of `deploy/agreement_test.go`. They parse the manual's command lines and compare their values; they do not run systemd.
