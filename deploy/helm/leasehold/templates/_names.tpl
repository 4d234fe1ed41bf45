{{/*
The names that `leasehold init` has put into the certificates: see crates/deployment/src/kubernetes.rs.
Most templates take a list of the root context and a component.
*/}}

{{- define "leasehold.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{/* Of the component's Service. A StatefulSet's pods are named under it. */}}
{{- define "leasehold.domain" -}}
{{- $root := first . -}}
{{ include "leasehold.name" . }}.{{ $root.Release.Namespace }}.svc.{{ $root.Values.deployment.clusterDomain }}
{{- end }}

{{- define "leasehold.selector" -}}
app.kubernetes.io/name: leasehold
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "leasehold.metadata" -}}
name: {{ include "leasehold.name" . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels:
  {{- include "leasehold.selector" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ (first .).Release.Service }}
{{- end }}

{{/* Returns the HOST:PORT of each pod, as a JSON array. Takes the root, a component, a count and a port. */}}
{{- define "leasehold.addresses" -}}
{{- $component := slice . 0 2 -}}
{{- $addresses := list -}}
{{- range $index := until (int (index . 2)) -}}
  {{- $host := printf "%s-%d.%s" (include "leasehold.name" $component) (add1 $index) (include "leasehold.domain" $component) -}}
  {{- $addresses = append $addresses (printf "%s:%d" $host (last $)) -}}
{{- end -}}
{{ toJson $addresses }}
{{- end }}

{{/* Takes the root and a port. */}}
{{- define "leasehold.listen" -}}
{{ eq (first .).Values.listenAddress "::" | ternary "[::]" "0.0.0.0" }}:{{ last . }}
{{- end }}
