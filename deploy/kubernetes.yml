# A network within one cluster. docs/containers.md creates its ConfigMap and Secret.
apiVersion: v1
kind: Service
metadata:
  name: wayfern
spec:
  clusterIP: None
  # Coordinators find each other by name before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: wayfern}
  ports:
    - {name: protocol, port: 4100, protocol: UDP}
    - {name: metrics, port: 4190}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: wayfern-coordinator
spec:
  serviceName: wayfern
  replicas: 5
  # No pod is ready until most coordinators run, so none may wait for another.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: wayfern, role: coordinator}
  template:
    metadata:
      labels: {app: wayfern, role: coordinator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Keep this 20 s above WAYFERN_HANDOFF_TIMEOUT.
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          # Otherwise a control-plane or cordoned node counts as empty, and limits every other node to one pod.
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {app: wayfern, role: coordinator}
      containers:
        - name: wayfern
          image: wayfern
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: WAYFERN_ROLE, value: "coordinator"}
            - {name: WAYFERN_KEY_FILE, value: "/run/identity.key"}
            - {name: WAYFERN_FOUND_UNTIL, valueFrom: {configMapKeyRef: {name: wayfern-network, key: found-until, optional: true}}}
          ports:
            - {name: protocol, containerPort: 4100, protocol: UDP}
            - {name: metrics, containerPort: 4190}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 5, timeoutSeconds: 6, failureThreshold: 120}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 10, timeoutSeconds: 6, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 5, timeoutSeconds: 6}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: network, mountPath: /etc/wayfern, readOnly: true}
            # Each pod sees only its own key.
            - {name: keys, mountPath: /run/identity.key, subPathExpr: "$(POD_NAME).key", readOnly: true}
      volumes:
        - {name: network, configMap: {name: wayfern-network}}
        - {name: keys, secret: {secretName: wayfern-coordinator-keys, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 5Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wayfern-coordinator
spec:
  maxUnavailable: 1
  # Without a majority of coordinators no pod is ready, and a node must still be drainable.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: wayfern, role: coordinator}
---
# A server creates its key on its volume.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: wayfern-server
spec:
  serviceName: wayfern
  replicas: 10
  # No pod is ready until most coordinators run, so none may wait for another.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: wayfern, role: server}
  template:
    metadata:
      labels: {app: wayfern, role: server}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Keep this 20 s above WAYFERN_HANDOFF_TIMEOUT.
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          # Otherwise a control-plane or cordoned node counts as empty, and limits every other node to one pod.
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {app: wayfern, role: server}
      containers:
        - name: wayfern
          image: wayfern
          env:
            - {name: WAYFERN_ROLE, value: "server"}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: WAYFERN_ADVERTISE, value: "$(POD_IP):4100"}
          ports:
            - {name: protocol, containerPort: 4100, protocol: UDP}
            - {name: metrics, containerPort: 4190}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 5, timeoutSeconds: 6, failureThreshold: 120}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 10, timeoutSeconds: 6, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 5, timeoutSeconds: 6}
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: network, mountPath: /etc/wayfern, readOnly: true}
      volumes:
        - {name: network, configMap: {name: wayfern-network}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wayfern-server
spec:
  maxUnavailable: 1
  # Without a majority of coordinators no pod is ready, and a node must still be drainable.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: wayfern, role: server}
