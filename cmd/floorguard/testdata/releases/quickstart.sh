# The commands of docs/quickstart.md in 0.2.0, 0.3.0 and 0.3.1 that follow 'floorguard dev'.
GATEWAY=$(jq -r '.nodes[] | select(.name == "gateway-1").url' .floorguard/cluster.json)
KEY=$(jq -r .api_keys.acme .floorguard/cluster.json)
curl -i "$GATEWAY/v1/chat/completions" -H "Authorization: Bearer $KEY" -H "Idempotency-Key: first" \
  -d '{"model": "sim", "messages": [{"role": "user", "content": "Hello"}]}'
floorguard audit export --request-id first    # what the learner proposed, and what the guard decided
floorguard usage                              # the bill
cat > tenants.yaml <<'END'
tenants:
  - name: globex
    contracts:
      - {model: sim, floor_rps: 300, deadline_ms: 300}
END
floorguard apply -f tenants.yaml --wait
floorguard key create globex
LEADER=$(floorguard status --json | jq -r '.shards[0].leader')
kill -9 "$(jq ".nodes[] | select(.name == \"$LEADER\").pid" .floorguard/cluster.json)"
curl "$GATEWAY/v1/requests/first" -H "Authorization: Bearer $KEY"
floorguard status
