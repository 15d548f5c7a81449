package api_test

import "testing"

func TestTheNativeClientGetsNoTransactionWhereItMayWriteAlone(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient}
	for _, call := range []string{execing("BEGIN"), running("begin immediate"), execing(debit, "BEGIN"), execing("BEGIN; " + debit)} {
		c.send(call, getAutocommit).want(t, 400, "nothing was run", "tx/")
		c.send(execing(credit), getAutocommit).want(t, 200, inAutocommit)
	}
	c.d.wantBalances(t, 100, 140)
}

func TestAConnectionForTransactionsRunsNothingOutsideOne(t *testing.T) {
	t.Parallel()
	c := &connection{T: t, d: startBank(t), client: nativeClient, beneath: forTransactions}
	for _, call := range []string{execing(credit), running(balance), execing(credit, "BEGIN")} {
		c.send(call, getAutocommit).want(t, 400, "only for transactions")
		c.prepare(credit) // which gives it a baton
	}
	c.send(execing("BEGIN", debit), getAutocommit).want(t, 200)
	c.send(execing("COMMIT", credit), getAutocommit, closeStream).want(t, 400, "only for transactions")
	c.send(execing("COMMIT"), getAutocommit, closeStream).want(t, 200, "cannot commit")
	c.d.wantBalances(t, 100, 100)
}

func TestTheGoDriverWritesNothingAloneOnAConnectionThatHeldATransaction(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		c := &connection{T: t, d: d, client: goDriver}
		for _, text := range []string{credit, "BEGIN", debit, end, balance} {
			c.send(sending(text)).want(t, 200, `"type":"ok"`)
		}
		c.send(sending(credit)).want(t, 400, "nothing was run", "sql.Conn")
	}
	d.wantBalances(t, 90, 120)
}

func TestABeginShowsThatARollbackWasLost(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for c, begin := range map[*connection][]string{
		{T: t, d: d, client: nativeClient, beneath: forTransactions}: {execing("BEGIN"), getAutocommit},
		{T: t, d: d, client: goDriver}:                               {sending("BEGIN")},
	} {
		c.send(begin...)
		c.send(sending(debit))
		c.send(begin...).want(t, 400, "the open one is undone")
		c.send(sending(credit)).want(t, 200, "STRANDLINE_SQL: ", refused)
		c.send(begin...).want(t, 400, "the open one is undone") // it may be nested, so this can't start afresh
		c.send(sending("ROLLBACK"))
		c.send(begin...).want(t, 200)
		c.send(sending(credit))
		c.send(sending("COMMIT"))
	}
	d.wantBalances(t, 100, 120)
}

func TestTheMixedURLTakesTransactionsAndLoneWritesFromEveryClient(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	native := &connection{T: t, d: d, client: nativeClient, beneath: "mixed/"}
	driver := &connection{T: t, d: d, client: goDriver, beneath: "mixed/"}
	other := &connection{T: t, d: d, client: "any", beneath: "mixed/"}
	turso := d.connectServerless(t, "/strands/bank/mixed/")
	for _, text := range []string{credit, "BEGIN", debit, "COMMIT", balance, "BEGIN", debit, "ROLLBACK", credit} {
		native.send(execing(text), getAutocommit).want(t, 200)
	}
	for _, send := range []func(string) reply{
		func(text string) reply { return driver.send(sending(text)) },
		func(text string) reply { return other.send(sending(text)) },
		turso.exec,
	} {
		for _, text := range []string{credit, "BEGIN", debit, "COMMIT", balance, "BEGIN", debit, "ROLLBACK", credit} {
			send(text).want(t, 200)
		}
	}
	d.wantBalances(t, 60, 180)
}
