# Bug 368: half of the manifest's servers stayed Pending beside a tainted node

State: fixed

**Found by** a model that compared the manifest with the rules of Kubernetes.

**How it showed.** With 5 workers and a control-plane node, 5 of 10 servers were scheduled, and no write was confirmed.

**Cause.** A spread constraint counts a tainted node as a domain without pods by default.

**Fix.** Both constraints have `nodeTaintsPolicy: Honor`.

**Tests.** `TestManifestSpreadsPodsOnlyOverUsableNodes` reads the manifest. The scheduler of Kubernetes 1.34, without kubelets, placed all 15 pods beside a tainted node, and after a drain.

**Cost.** None.
