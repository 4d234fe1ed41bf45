{{/* What every kind of node has. Takes the root, and the values of the node's role. */}}
{{- define "leasehold.commonSettings" -}}
{{- $root := first . -}}
voters = {{ include "leasehold.addresses" (list $root "ledger" 5 7000) }}
trusted_proxies = {{ toJson ($root.Values.deployment.trustedProxies | default list) }}
tls.ca = "ca.pem"
tls.certificate = "/etc/leasehold/keys/tls.pem"
tls.key = "/etc/leasehold/keys/tls.key"
{{- range $key, $value := (last .).settings }}
{{- /* YAML's integers arrive as floating-point numbers. */}}
{{- if and (kindIs "float64" $value) (ge $value 9223372036854775808.0) }}
{{- fail (printf "the setting %s is %v, which is above the maximum of 2^63 - 1" $key $value) }}
{{- end }}
{{ $key }} = {{ kindIs "float64" $value | ternary (int64 $value) $value | toJson }}
{{- end }}
{{- end }}

{{- define "leasehold.archives" -}}
archives = [
{{- range $position, $address := include "leasehold.addresses" (list . "archive" .Values.deployment.archiveCount 7000) | fromJsonArray -}}
{ index = {{ add 1000 $position }}, address = "{{ $address }}" },
{{- end -}}
]
{{- end }}

{{/* Ends before the grace period, so that the node logs why it stopped. Takes the values of a role. */}}
{{- define "leasehold.stopTimeout" -}}
stop_timeout = "{{ sub .terminationGracePeriodSeconds 5 }}s"
{{- end }}

{{/* Returns the data of the ConfigMap of the voters or of the archives. */}}
{{- define "leasehold.ledgerFiles" -}}
{{- $root := .root -}}
{{- $deployment := $root.Values.deployment -}}
{{- $archives := include "leasehold.addresses" (list $root "archive" $deployment.archiveCount 7000) | fromJsonArray -}}
{{- $archivePaths := list -}}
{{- range $index, $_ := $archives -}}
  {{- $archivePaths = append $archivePaths (printf "/archives/archive-%d" (add1 $index)) -}}
{{- end -}}
{{- $hasRelays := gt (int $root.Values.relays.replicas) 0 -}}
{{- $relays := $hasRelays | ternary (list (printf "%s:7050" (include "leasehold.domain" (list $root "relay")))) list -}}
ca.pem: {{ toJson $deployment.authorities }}
genesis.toml: {{ toJson $deployment.genesis }}
profile.toml: |
  version = 1
  chain_id = "{{ $deployment.chainId }}"
  ca = "ca.pem"
  voters = {{ include "leasehold.addresses" (list $root "ledger" 5 7000) }}
  archives = {{ toJson $archives }}
  relays = {{ toJson $relays }}
{{- range $index := until (int .count) }}
{{ include "leasehold.name" (list $root $.component) }}-{{ add1 $index }}.toml: |
  version = 1
  name = "{{ $.component }}-{{ add1 $index }}"
  index = {{ add $.firstIndex $index }}
  data_dir = "/var/lib/leasehold/{{ $deployment.chainId }}"
  genesis = "genesis.toml"
  requires_start_command = true
  {{ include "leasehold.stopTimeout" $.role }}
  client_listen = "{{ include "leasehold.listen" (list $root 7000) }}"
  http_listen = "{{ include "leasehold.listen" (list $root 7100) }}"
  peer_listen = "{{ include "leasehold.listen" (list $root 7200) }}"
  peers = {{ include "leasehold.addresses" (list $root "ledger" 5 7200) }}
  relays = {{ toJson $relays }}
  {{- if $deployment.proxyHost }}
  public_archives = {{ toJson $archivePaths }}
  public_relays = {{ $hasRelays | ternary (list "/relays") list | toJson }}
  {{- end }}
  {{- if $.publicTlsSecret }}
  tls.public = { certificate = "/etc/leasehold/public/tls.crt", key = "/etc/leasehold/public/tls.key" }
  {{- end }}
  {{- include "leasehold.commonSettings" (list $root $.role) | nindent 2 }}
  {{ include "leasehold.archives" $root }}
{{- end }}
{{- end }}

{{- define "leasehold.executorFiles" -}}
ca.pem: {{ toJson .Values.deployment.authorities }}
node.toml: |
  version = 1
  name = "${POD_NAME}"
  chain_id = "{{ .Values.deployment.chainId }}"
  key = "/etc/leasehold/keys/signing.key"
  listen = "{{ include "leasehold.listen" (list . 7300) }}"
  http_listen = "{{ include "leasehold.listen" (list . 7600) }}"
  advertised_address = "${POD_NAME}.{{ include "leasehold.domain" (list . "executor") }}:7300"
  {{- if .Values.deployment.proxyHost }}
  public_address = "/executors/{name}"
  {{- end }}
  {{- /* Every pod counts as a host of its own, so without a zone the node keeps standbys apart. */}}
  zone = "${POD_ZONE|NODE_NAME}"
  lease_file = "/run/leasehold/lease"
  {{ include "leasehold.stopTimeout" .Values.executors }}
  {{- include "leasehold.commonSettings" (list . .Values.executors) | nindent 2 }}
  {{ include "leasehold.archives" . }}
{{- end }}

{{- define "leasehold.relayFiles" -}}
ca.pem: {{ toJson .Values.deployment.authorities }}
node.toml: |
  version = 1
  name = "${POD_NAME}"
  chain_id = "{{ .Values.deployment.chainId }}"
  listen = "{{ include "leasehold.listen" (list . 7050) }}"
  http_listen = "{{ include "leasehold.listen" (list . 7150) }}"
  advertised_address = "{{ include "leasehold.domain" (list . "relay") }}:7050"
  {{- include "leasehold.commonSettings" (list . .Values.relays) | nindent 2 }}
  {{ include "leasehold.archives" . }}
{{- end }}
