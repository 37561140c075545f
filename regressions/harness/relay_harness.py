"""A network that loses the first announcement of each transaction."""

from collections import Counter


class LossyRelay:
    """Counts submissions. Blocks take a transaction only from its second one on; in a control from its first."""

    def __init__(self, cluster, is_control):
        self.cluster, self.min_count, self.submission_counts = cluster, 1 if is_control else 2, Counter()

    def count_submission(self, call, _=None):
        if call["method"] == "submitpackage":
            self.submission_counts.update(call["params"][0])
        elif call["method"] == "sendrawtransaction":
            self.submission_counts.update(call["params"][:1])

    def mine_relayed(self):
        relayed = [encoded for encoded, count in self.submission_counts.copy().items() if count >= self.min_count]
        self.cluster.call_ledger("simminetransactions", relayed)
