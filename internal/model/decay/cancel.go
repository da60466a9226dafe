package decay

// Negate returns the sum whose Merge cancels s.
func (s Sum) Negate() Sum {
	for index, digit := range s.digits {
		s.digits[index] = -digit
	}
	return s
}

// IsCancelled reports whether every digit is 0. Such a sum differs from the empty one only as MayTruncate says.
func (s Sum) IsCancelled() bool { return s.digits == [digitCount]int64{} }

// MayTruncate reports whether s could keep fewer digits than the empty sum of an amount whose magnitude is at least minimum.
func (s Sum) MayTruncate(minimum Amount) bool {
	var lowest Sum
	lowest.Add(minimum)
	return s.topPosition > lowest.topPosition
}

// ComputeAnchor returns the cancelled sum whose Merge limits the precision of another to that of a value of 1 at the factor's time.
func (f Factor) ComputeAnchor() Sum {
	var sum Sum
	sum.Add(f.ToAmount(1))
	return Sum{topPosition: sum.topPosition}
}
