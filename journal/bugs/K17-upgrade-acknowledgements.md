# Unsent acknowledgements in one upgrade trial

- **Found by** one trial from `a51c5a4` ([180](../180-upgrade-trial.md)), whose logs are gone.
- **Not reproduced.** One more trial passed every check.
- **Candidates.** Entry 180 says that no path moves a cursor past an unsent event. Three did. The trial's webhook answers 503 and has 20 events, which rules out [a refusal](M6-reordered-webhook.md) and [a full outbox](K8-outbox-limit.md). The third is [a configuration without the channel](K1-unsent-events.md), which needs a rollback that the trial does not make. A repeated stage remains the only known explanation.
- **Test.** `tests/release/test_unsent_events.py` takes the stored outboxes of two releases through the new format and a failover. It guards the migration, and shows no old fault.
