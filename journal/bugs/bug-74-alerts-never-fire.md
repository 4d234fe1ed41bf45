# Bug 74: four alerts could never fire, and two were silent in a total outage

- **Found by** the independent test of the operator's tools.
- **Symptom.** The alerts on programs and on the state's size never fired. With all voters down, neither did those on a stall and on missing voters.
- **Cause.** The targets' label `kind` replaced the metrics' own. The other two rules needed a series from a running node.
- **Fix.** The scrape configuration has `honor_labels`, which keeps the targets' label for all other metrics. The two rules also use `up`.
- **Tests.** The cases `monitoring/four-alerts-never-fire` and `monitoring/alerts-silent-in-total-outage`, with a real Prometheus.
