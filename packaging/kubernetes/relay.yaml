# One relay group: a relay on each node with the label wovenline/relay. See docs/deployment.md.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: wovenline-relay
spec:
  selector:
    matchLabels: &labels {app.kubernetes.io/name: wovenline, app.kubernetes.io/component: relay}
  # Callers attach to a new relay as their standby before the next one drains.
  minReadySeconds: 10
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1}
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {wovenline/relay: "true"}
      # A ticket names each relay's own address, so relays cannot share a Service.
      hostNetwork: true
      # SIGTERM drains the relay, for at most drain_timeout_ms.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 740, runAsGroup: 740, fsGroup: 740}
      containers:
        - name: relay
          image: wovenline
          args: [relay, --config, /etc/wovenline/relay.toml]
          env:
            # The address that callers dial. Behind a NAT, this is not the node's own.
            - name: WOVENLINE_IP
              valueFrom:
                fieldRef: {fieldPath: status.hostIP}
          # One core for each of `workers`. A CPU limit would stall packets for each period that uses it up.
          resources:
            requests: {cpu: "1", memory: 1Gi}
          # A new relay opens its ports only once a control node has given it an ID.
          startupProbe:
            httpGet: {host: 127.0.0.1, port: 7501, path: /healthz}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {host: 127.0.0.1, port: 7501, path: /healthz}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: 7501, path: /readyz}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/wovenline, readOnly: true}
            - {name: state, mountPath: /var/lib/wovenline}
      volumes:
        - name: config
          secret: {secretName: wovenline-relay, defaultMode: 0440}
        # A new pod on the same node gets its ID back from the ledger.
        - name: state
          emptyDir: {}
