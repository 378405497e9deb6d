# CPU time and link queues in the simulator

Problem: on 40 one-core machines, three times the capacity in lookups delivered an eighth of it. The simulator passed every scenario, because CPU time was free there, and a late reply caused no retransmission. Each experiment on overload needed 41 machines for nine minutes.
