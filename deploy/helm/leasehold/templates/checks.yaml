{{- $deployment := .Values.deployment -}}
{{- if not .Values.image.repository -}}
  {{- fail "set image.repository to where you have pushed the image" -}}
{{- end -}}
{{- if not $deployment -}}
  {{- fail "add `--values deployment/kubernetes/values.yaml`, which `leasehold init` writes for a host list with [kubernetes]" -}}
{{- else if or (ne .Release.Name $deployment.release) (ne .Release.Namespace $deployment.namespace) -}}
  {{- fail (printf "the certificates are for the release %q in the namespace %q; use those, or change [kubernetes] in the host list" $deployment.release $deployment.namespace) -}}
{{- end -}}
{{- if and $deployment.firstStateFile (not .Values.firstStateVolume) -}}
  {{- fail (printf "the chain starts from %s: set firstStateVolume to a volume with that file" $deployment.firstStateFile) -}}
{{- end -}}
{{- if and $deployment.proxyHost (not .Values.proxy.tlsSecret) -}}
  {{- fail (printf "set proxy.tlsSecret to a Secret with a certificate for %s" $deployment.proxyHost) -}}
{{- end -}}
{{- with lookup "v1" "ConfigMap" .Release.Namespace (include "leasehold.name" (list . "ledger")) -}}
  {{- if not (contains $deployment.chainId (get .data "genesis.toml")) -}}
    {{- fail (printf "the release runs another chain than %s, which a rollout cannot replace: run deployment/manage kill first" $deployment.chainId) -}}
  {{- end -}}
{{- end -}}
