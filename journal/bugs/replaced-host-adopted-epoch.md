# A replaced host adopted its successor's epoch

Found by reading. A node that restarted on a replaced host took its epoch from the new cluster file. It now exits if that file names another host for it.

Test: `test_node_of_a_replaced_host_does_not_restart_with_the_new_epoch` in `tests/cluster/test_deployment.py`.
