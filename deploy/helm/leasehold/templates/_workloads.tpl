{{/*
These take a dictionary: `root`, `component`, `role` (its values), `files` (the data of its ConfigMap)
and `httpPort`.
*/}}

{{/* The ConfigMap and the disruption budget, and the autoscaler of a `workloadKind`. */}}
{{- define "leasehold.commonObjects" -}}
{{- $component := list .root .component -}}
apiVersion: v1
kind: ConfigMap
metadata: {{- include "leasehold.metadata" $component | nindent 2 }}
data: {{- .files | nindent 2 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "leasehold.metadata" $component | nindent 2 }}
spec:
  maxUnavailable: {{ .role.maxUnavailable | default 1 }}
  selector:
    matchLabels: {{- include "leasehold.selector" $component | nindent 6 }}
{{- if (.role.autoscaling).enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "leasehold.metadata" $component | nindent 2 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: {{ .workloadKind }}, name: {{ include "leasehold.name" $component }} }
  minReplicas: {{ .role.replicas }}
  maxReplicas: {{ .role.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: { type: Utilization, averageUtilization: {{ .role.autoscaling.cpuPercent }} }
  behavior:
    # Each pod that stops moves its clients to the others.
    scaleDown:
      policies:
        - { type: Pods, value: 1, periodSeconds: 60 }
        - { type: Percent, value: 5, periodSeconds: 60 }
{{- end }}
{{- end }}

{{/* With an autoscaler, keeps the present number. Without the field, it would drop to 1 when one is enabled. */}}
{{- define "leasehold.replicas" -}}
{{- if not .role.autoscaling.enabled -}}
replicas: {{ .role.replicas }}
{{- else -}}
{{- with lookup "apps/v1" .workloadKind .root.Release.Namespace (include "leasehold.name" (list .root .component)) -}}
replicas: {{ .spec.replicas }}
{{- end -}}
{{- end -}}
{{- end }}

{{/* The beginning of a pod template, up to the fields of its `spec` that all components have. */}}
{{- define "leasehold.podTemplate" -}}
{{- $selector := include "leasehold.selector" (list .root .component) -}}
{{- $spread := .root.Values.spread -}}
{{- $hasVolume := hasKey .role "storage" -}}
metadata:
  labels: {{- $selector | nindent 4 }}
  annotations:
    # A node reads its configuration once, so a change must replace the pod.
    checksum/configuration: {{ sha256sum .files }}
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  terminationGracePeriodSeconds: {{ int .role.terminationGracePeriodSeconds }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: { type: RuntimeDefault }
  {{- with .root.Values.image.pullSecrets }}
  imagePullSecrets:
    {{- range . }}
    - name: {{ quote . }}
    {{- end }}
  {{- end }}
  {{- range $key := list "nodeSelector" "tolerations" "priorityClassName" }}
  {{- with get $.role $key }}
  {{ $key }}: {{ toJson . }}
  {{- end }}
  {{- end }}
  {{- if and $hasVolume $spread.acrossNodes }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
  {{- end }}
  topologySpreadConstraints:
    - topologyKey: kubernetes.io/hostname
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- $selector | nindent 10 }}
    {{- if $spread.acrossZones }}
    - topologyKey: topology.kubernetes.io/zone
      maxSkew: 1
      {{- if eq .component "ledger" }}
      minDomains: 3
      {{- end }}
      {{- /* A pod without a volume must be able to leave a zone that is lost. */}}
      whenUnsatisfiable: {{ $hasVolume | ternary "DoNotSchedule" "ScheduleAnyway" }}
      labelSelector:
        matchLabels: {{- $selector | nindent 10 }}
    {{- end }}
{{- end }}

{{- define "leasehold.containerLimits" -}}
resources: {{ toJson .role.resources }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "leasehold.image" -}}
{{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
{{- end }}

{{/* A node's container, up to the entries of `env` that all nodes have. */}}
{{- define "leasehold.container" -}}
image: {{ include "leasehold.image" .root }}
{{ include "leasehold.containerLimits" . }}
ports:
  - { name: http, containerPort: {{ .httpPort }} }
# A ledger node listens only once it has loaded its state, which can take hours after an import.
startupProbe:
  httpGet: { scheme: HTTPS, port: http, path: /healthz }
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: 43200
  terminationGracePeriodSeconds: 30
livenessProbe:
  httpGet: { scheme: HTTPS, port: http, path: /healthz }
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
  terminationGracePeriodSeconds: 30
readinessProbe:
  httpGet: { scheme: HTTPS, port: http, path: {{ .readinessPath | default "/readyz" }} }
  periodSeconds: 2
  timeoutSeconds: 3
  failureThreshold: 2
env:
  - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: LEASEHOLD_LOG, value: {{ quote .root.Values.log }} }
{{- end }}

{{- define "leasehold.volumes" -}}
{{- $name := include "leasehold.name" (list .root .component) -}}
- name: configuration
  configMap: { name: {{ $name }} }
- name: keys
  # 0440. A node refuses a key that all users can read, as they could by default.
  secret: { secretName: {{ .tlsSecret | default $name | quote }}, defaultMode: 288 }
{{- end }}

{{/* A Service without an address of its own. Also takes `clientPort` and `hidesUnready`. */}}
{{- define "leasehold.headlessService" -}}
apiVersion: v1
kind: Service
metadata: {{- include "leasehold.metadata" (list .root .component) | nindent 2 }}
spec:
  clusterIP: None
  {{- /* Readiness only governs disruptions. A pod that is unready or terminating still serves, and is needed for a cold start. */}}
  publishNotReadyAddresses: {{ not .hidesUnready }}
  selector: {{- include "leasehold.selector" (list .root .component) | nindent 4 }}
  ports:
    - { name: client, port: {{ .clientPort }} }
    - { name: http, port: {{ .httpPort }} }
{{- end }}

{{/* A Deployment up to its pod's containers. It starts a new pod before it stops an old one. */}}
{{- define "leasehold.deployment" -}}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "leasehold.metadata" (list .root .component) | nindent 2 }}
spec:
  {{- include "leasehold.replicas" . | nindent 2 }}
  minReadySeconds: {{ .root.Values.dnsTtlSeconds }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: {{- include "leasehold.selector" (list .root .component) | nindent 6 }}
  template:
    {{- include "leasehold.podTemplate" . | nindent 4 }}
{{- end }}
