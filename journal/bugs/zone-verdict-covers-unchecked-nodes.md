# `status` said that a zone's loss is survived, whatever it held of gateways and results

- **Found by** the author of the zone check (zones.md).
- **Symptom.** With all gateways or the result store in one zone, the verdict was a plain `yes`.
- **Cause.** Gateways and stores state no zone, so the check covers only workers and guards.
- **Fix.** The verdict of `status`, `apply` and `plan` says that it is unknown for those two. Checking them needs a new flag and setting.
  A verdict of `unknown` for the whole was rejected: with `survive: zone`, `status --check` would always fail.
- **Cost.** None. The JSON field `survives_zone_loss` keeps its meaning.
- **Test.** `TestZoneVerdictClaimsNothingOfGatewaysAndTheResultStore`.
