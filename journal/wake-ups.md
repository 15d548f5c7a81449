# Waking a payee

**Problem.** A sleeping phone learned of a payment only when its user opened the app. The only cure was a notifier that was a member of every circle, and so read every ledger.

**Decision.** The leader posts an empty Web Push message after the commit. The options were weighed by reasoning. It has met only a push service of our own, on loopback.

- **Whose key signs?** A browser ties a subscription to one VAPID key. A host's own would stop working when the lead or the host changed, and one for the whole strand would outlive a removal. So each device makes one, and hands over the secret. A member who reads the raw pages can use it, but only to wake that device, as a payment would.
- **Is it durable?** A queue in the log would survive a change of leader. It would also cost every payment a second entry, to mark it sent. A lost hint only delays the news.
- **Where may a host post?** Members choose the addresses, so by default they could aim a volunteer's machine at its own network. Filtering private addresses would still leave every public one. So the operator lists origins, and there are none by default.

**In the wallet.** Since any member can send a wake-up, its notification asks the payee to check, and never says that they were paid. Chromium subscribes only at its maker's service, so the test stands in for `PushManager.subscribe`, checks the leader's post and its signature, and hands the event to the real service worker through DevTools. No test taps the notification.
The test's first form polled `getNotifications` and never saw one. It passes when it asks only after `showNotification` has resolved, so it seems that Chromium drops a notification that is listed while it is being shown.
